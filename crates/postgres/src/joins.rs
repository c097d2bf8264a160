//! What the text of a `SELECT` with inner and left joins says about the rows that it reads from each table.
//!
//! Each fact here allows a table to be cut down without changing the result. An equality in `WHERE`, or in an inner
//! join, does so for every table that it names: a row that fails it is dropped, and so are the nulls that a left join
//! puts in that row's place. One in a left join does so only for the table that is being joined.

use std::ops::ControlFlow;

use sqlparser::ast::{
    self, BinaryOperator, Expr, JoinConstraint, JoinOperator, Statement, TableFactor,
};

use crate::shape::{Condition, Shape, Tree, bare, conjuncts, has_loose_or, name, plain_select};

/// Each costs several round trips.
const TABLES_MAX: usize = 16;

pub struct Join {
    /// One for each table, in the order of the text.
    pub members: Vec<Shape>,
    pub links: Vec<Link>,
}

/// Only those rows of one table matter whose column equals that of some row of another.
#[derive(Debug, PartialEq)]
pub struct Link {
    pub from: Column,
    pub to: Column,
}

/// A member's place, and a name in it.
pub type Column = (usize, String);

impl Join {
    pub fn of(tree: &Tree) -> Option<Self> {
        let Statement::Query(query) = &tree.statement else { return None };
        let select = plain_select(query)?;
        // Each condition, with the only member that it may cut down.
        let (mut tables, mut conditions) = (Vec::new(), Vec::new());
        for from in &select.from {
            tables.push(&from.relation);
            for join in &from.joins {
                use JoinOperator::{Inner, Join, Left, LeftOuter};
                conditions.push(match &join.join_operator {
                    Join(JoinConstraint::On(on)) | Inner(JoinConstraint::On(on)) => (on, None),
                    Left(JoinConstraint::On(on)) | LeftOuter(JoinConstraint::On(on)) => {
                        (on, Some(tables.len()))
                    }
                    _ => return None,
                });
                tables.push(&join.relation);
            }
        }
        if !(2..=TABLES_MAX).contains(&tables.len()) {
            return None;
        }
        conditions.extend(select.selection.iter().map(|it| (it, None)));
        let aliases = Aliases(tables.iter().map(|it| alias(it)).collect::<Option<_>>()?);
        let members = tables.iter().map(|it| Shape::of_joined(it, tree)).collect::<Option<_>>()?;
        let mut join = Self { members, links: Vec::new() };
        join.note_fields(&tree.statement, &aliases)?;
        for (condition, only) in conditions {
            for term in conjuncts(condition) {
                if has_loose_or(term) {
                    return None;
                }
                join.note(term, &aliases, |member| only.is_none_or(|it| it == member));
            }
        }
        (!join.members[0].draws_numbers()).then_some(join)
    }

    /// PostgreSQL takes a name after a dot that is no column for a function, so the catalog must check each.
    fn note_fields(&mut self, statement: &Statement, aliases: &Aliases) -> Option<()> {
        let walk = ast::visit_expressions(statement, |expr| {
            if let Expr::CompoundIdentifier(_) = expr {
                let Some((member, name)) = aliases.column(expr) else {
                    return ControlFlow::Break(());
                };
                self.members[member].fields.push(name);
            }
            ControlFlow::Continue(())
        });
        walk.continue_value()
    }

    fn note(&mut self, term: &Expr, aliases: &Aliases, may_cut: impl Fn(usize) -> bool) {
        for (member, shape) in self.members.iter_mut().enumerate().filter(|it| may_cut(it.0)) {
            let own = |it: &Expr| aliases.column(it).filter(|it| it.0 == member).map(|it| it.1);
            shape.conditions.extend(Condition::of(term, &own));
        }
        if let Expr::BinaryOp { left, op: BinaryOperator::Eq, right } = term
            && let Some((left, right)) = aliases.column(left).zip(aliases.column(right))
        {
            let links = [(&left, &right), (&right, &left)].into_iter();
            let links = links.filter(|(from, to)| from.0 != to.0 && may_cut(to.0));
            self.links.extend(links.map(|(from, to)| Link { from: from.clone(), to: to.clone() }));
        }
    }
}

/// The name by which columns refer to each member.
struct Aliases(Vec<String>);

impl Aliases {
    /// Nothing unless it says whose it is.
    fn column(&self, expr: &Expr) -> Option<Column> {
        let Expr::CompoundIdentifier(parts) = bare(expr) else { return None };
        let ([table, column], all) = (&parts[..], &self.0) else { return None };
        let mut places = (0..all.len()).filter(|&it| all[it] == name(table));
        places.next().filter(|_| places.next().is_none()).map(|it| (it, name(column)))
    }
}

fn alias(table: &TableFactor) -> Option<String> {
    let TableFactor::Table { name: table, alias, .. } = table else { return None };
    alias.as_ref().map(|it| &it.name).or(table.0.last()?.as_ident()).map(name)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each member's fixed columns, and then the links.
    fn facts(text: &str) -> Option<String> {
        let Join { members, links } = Join::of(&Tree::of(text)?)?;
        let fixed = members.iter().enumerate().flat_map(|(member, it)| {
            it.conditions.iter().flat_map(|it| &it.columns).map(move |it| format!("{member}{it}"))
        });
        let links =
            links.iter().map(|Link { from, to }| format!("{}{}>{}{}", from.0, from.1, to.0, to.1));
        Some(Vec::from_iter(fixed.chain(links)).join(" "))
    }

    #[test]
    fn a_left_join_cuts_down_only_the_table_that_it_joins() {
        for (text, expected) in [
            ("SELECT 1 FROM a JOIN b ON (a.x = b.y) WHERE a.k = 1", "0k 0x>1y 1y>0x"),
            ("SELECT 1 FROM a, s.b c WHERE a.x = c.y AND c.k IN (1, 2)", "1k 0x>1y 1y>0x"),
            ("SELECT 1 FROM a LEFT JOIN b ON a.x = b.y AND a.k = 1 AND b.j = 2", "1j 0x>1y"),
            ("SELECT 1 FROM a LEFT JOIN b ON true WHERE b.j = 2 AND k = 1", "1j"),
            ("SELECT 1 FROM a JOIN b ON (a.x = b.y OR true) WHERE (a.k, b.k) = (1, 2)", ""),
        ] {
            assert_eq!(facts(text).as_deref(), Some(expected), "{text}");
        }
    }

    #[test]
    fn other_joins_are_not_followed() {
        for text in [
            "SELECT 1 FROM a RIGHT JOIN b ON a.x = b.y WHERE a.k = 1",
            "SELECT 1 FROM a FULL JOIN b ON a.x = b.y WHERE a.k = 1",
            "SELECT 1 FROM a JOIN b USING (x) WHERE a.k = 1",
            "SELECT 1 FROM a JOIN b ON a.x = b.y OR true WHERE a.k = 1",
            "SELECT 1 FROM a LEFT JOIN b JOIN c ON b.y = c.z ON a.x = b.y WHERE a.k = 1",
            "SELECT 1 FROM a LEFT JOIN (b JOIN c ON b.y = c.z) ON a.x = b.y WHERE a.k = 1",
            "SELECT 1 FROM a, f(a.x) b WHERE a.k = 1",
            "SELECT 1 FROM s.a, t.a WHERE s.a.k = 1",
            "SELECT (SELECT 1 FROM c) FROM a, b WHERE a.k = 1",
        ] {
            assert_eq!(facts(text), None, "{text}");
        }
    }
}
