//! Reads the text of PostgreSQL's SQL. All of Amalgam does that here, so that no two parts read a text differently.
//!
//! | module | |
//! | --- | --- |
//! | `lexer`, `escapes` | cut a text into names, strings and signs, and say what those stand for |
//! | `statements` | finds the statements in a script, and the words in a statement |
//! | `dynamic` | lists the ways to run SQL that is made at run time, and finds what they will run |
//!
//! `journal/one-reader-of-sql.md` says why this is not PostgreSQL's own parser.

mod dynamic;
mod escapes;
mod lexer;
mod statements;

pub use self::{
    dynamic::{
        Dynamic, QUERY_RUNNERS, dynamic_in, dynamic_pattern, is_dynamic_name, queries_given_to,
    },
    lexer::{Kind, Lexeme, Strings, lex, lex_as},
    statements::{
        commands_in, depends_on_strings, first_word, names_in, spelled_out, split, split_as, words,
    },
};
