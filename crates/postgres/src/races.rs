//! Applies [the rule for flows](amalgam::flows) to rows. A statement that names no key counts for its whole table.

use amalgam::{
    Abort, Caller, Reason,
    flows::{Outdated, Rule, Use},
    locks::Mode,
};
use amalgam_sql::{Kind, Lexeme, lex};

use crate::{
    connection::Trouble,
    query::{Done, Query},
    reach::Reach,
};

/// What the flows of one transaction have done to which rows.
#[derive(Default)]
pub struct Races {
    rule: Rule,
    uses: Vec<(Use, Reach)>,
}

impl Races {
    /// Whether another flow than this one has used any rows.
    pub fn has_rival(&mut self, call: &Caller) -> bool {
        let write = self.rule.begin(&call.user(), Mode::Exclusive);
        !self.rule.has_seen_one_flow()
            && self.uses.iter().any(|it| self.rule.clash(&write, &it.0).is_some())
    }

    pub fn note(&mut self, call: &Caller, query: Query<'_>, done: &Done) -> Result<(), Trouble> {
        let (user, touched) = (call.user(), &done.touched);
        let is_increment = is_increment(query, done);
        let mode = |adds| if adds { Mode::Add } else { Mode::Exclusive };
        // Such a statement reads its own rows only to change them.
        let read = (!is_increment || !touched.changed.names_all_of(&touched.read))
            .then_some((&touched.read, Mode::Shared));
        let written = [
            (&touched.changed, mode(is_increment)),
            (&touched.inserted, mode(!query.mentions("conflict"))),
            (&touched.rekeyed, Mode::Exclusive),
        ];
        for (rows, mode) in written.into_iter().chain(read).filter(|it| !it.0.is_empty()) {
            let new = self.rule.begin(&user, mode);
            let earlier = if self.rule.has_seen_one_flow() { &[][..] } else { &self.uses };
            let clash = earlier.iter().find_map(|(old, theirs)| {
                self.rule.clash(&new, old).filter(|_| rows.overlaps(theirs))
            });
            let what = format_args!("the rows of `{:.100}`", query.text);
            let refusal = |abort: Abort| Trouble::Refused(Reason::Vetoed, abort.detail);
            if let Some(clash) = clash {
                return Err(refusal(clash.veto(what)));
            }
            if mode == Mode::Exclusive {
                let of_rows = earlier.iter().filter(|it| rows.overlaps(&it.1)).map(|it| &it.0);
                let outdated = Outdated::after(of_rows);
                outdated.map_or(Ok(()), |it| it.check(&new, what)).map_err(refusal)?;
            }
            // There are three kinds of use.
            match self.uses.iter_mut().rev().take(3).find(|it| it.0.is_like(&new)) {
                Some(like) => {
                    like.0 = new;
                    like.1.merge(rows);
                }
                None => self.uses.push((new, rows.clone())),
            }
        }
        Ok(())
    }
}

/// Whether it has only added to rows that keys name.
pub fn is_increment(query: Query<'_>, done: &Done) -> bool {
    done.touched.changed.size() == Some(done.count) && only_adds(query)
}

/// Whether it is an `UPDATE` that adds given numbers to columns, and neither tests nor returns those.
fn only_adds(query: Query<'_>) -> bool {
    if !query.begins_with(&["update"]) {
        return false;
    }
    let lexemes = Vec::from_iter(lex(query.text).skip_while(|it| !it.is("set")).skip(1));
    let end = lexemes.iter().position(|it| it.is("where")).unwrap_or(lexemes.len());
    let (assignments, condition) = lexemes.split_at(end);
    let is_name = |it: &Lexeme| matches!(it.kind, Kind::Word | Kind::QuotedName);
    let is_sign = |it: &Lexeme| it.is("+") || it.is("-");
    let is_given = |it: &Lexeme| {
        matches!(it.kind, Kind::Parameter | Kind::String)
            || it.source.as_bytes()[0].is_ascii_digit()
    };
    let adds = |assignment: &[Lexeme]| {
        // Without brackets, casts and the names of tables.
        let is_noise = |at: usize| {
            ["(", ")", ".", "::"].iter().any(|it| assignment[at].is(it))
                || assignment.get(at + 1).is_some_and(|it| it.is(".")) && is_name(&assignment[at])
                || at > 0 && assignment[at - 1].is("::")
        };
        let plain = (0..assignment.len()).filter(|&at| !is_noise(at)).map(|at| assignment[at]);
        let [column, equals, old, sign, amount @ ..] = &Vec::from_iter(plain)[..] else {
            return false;
        };
        let is_column = |it: &Lexeme| is_name(it) && it.name() == column.name();
        equals.is("=")
            && is_column(old)
            && is_sign(sign)
            && amount.iter().all(|it| is_given(it) || is_sign(it))
            && !condition.iter().any(is_column)
    };
    assignments.split(|it| it.is(",")).all(adds) && !condition.iter().any(|it| it.is("returning"))
}

#[test]
fn only_an_update_that_learns_nothing_of_the_old_values_commutes() {
    for (text, commutes) in [
        ("UPDATE t SET n = n + 1, m = m - $2 WHERE id = $1", true),
        ("UPDATE t SET n=(t.n + $1::INTEGER) WHERE t.id = $2::INTEGER", true),
        (r#"UPDATE "t" SET "n" = ("t"."n" +  -1.5) WHERE "t"."id" = 7"#, true),
        ("UPDATE t SET n = n - 3 WHERE id = 1 AND n >= 3", false),
        ("UPDATE t SET n = n + 1 WHERE id = 1 RETURNING m", false),
        ("UPDATE t SET n = n + 1 RETURNING n", false),
        ("UPDATE t SET n = n + m WHERE id = 1", false),
        ("UPDATE t SET n = n + 1 * n WHERE id = 1", false),
        ("UPDATE t SET n = m + 1 WHERE id = 1", false),
        ("UPDATE t SET n = n + 1, m = 2 WHERE id = 1", false),
        ("UPDATE t SET n = u.n + 1 FROM u WHERE id = 1", false),
        ("DELETE FROM t", false),
    ] {
        assert_eq!(only_adds(Query { text, parameters: &[], relayed: None }), commutes, "{text}");
    }
}
