//! The native methods of `amalgam.PostgresText`, which reads PostgreSQL's SQL with the adapter's lexer.
//!
//! A text comes as UTF-8 that Java has encoded, so that it has the very bytes which the driver sends.

// The JVM finds a native method by its symbol's name, and naming a symbol counts as unsafe.
#![allow(unsafe_code)]

mod migration;
mod script;

use amalgam_sql::{Kind, Strings, dynamic_in, dynamic_pattern, lex_as};
use jni::{
    JNIEnv,
    errors::Result,
    objects::{JByteArray, JClass, JObject},
    sys::{jboolean, jint, jobjectArray},
};

use self::{migration::Migration, script::Script};

/// Gives Java the answers about a text. Those that are missing are null.
fn answer(
    mut env: JNIEnv,
    text: JByteArray,
    question: impl FnOnce(&str) -> Vec<Option<String>>,
) -> jobjectArray {
    let run = |env: &mut JNIEnv| -> Result<_> {
        let answers = question(&String::from_utf8_lossy(&env.convert_byte_array(&text)?));
        let array =
            env.new_object_array(answers.len() as jint, "java/lang/String", JObject::null())?;
        for (place, answer) in (0..).zip(answers) {
            if let Some(answer) = answer {
                let answer = env.new_string(answer)?;
                env.set_object_array_element(&array, place, &answer)?;
                env.delete_local_ref(answer)?;
            }
        }
        Ok(array.into_raw())
    };
    run(&mut env).unwrap_or_else(|error| {
        if !env.exception_check().unwrap_or(true) {
            _ = env.throw_new("java/lang/IllegalStateException", error.to_string());
        }
        JObject::null().into_raw()
    })
}

fn flag(is_set: bool) -> Option<String> {
    is_set.then(String::new)
}

fn strings(is_escaping: jboolean) -> Strings {
    if is_escaping == 0 { Strings::Standard } else { Strings::Escaping }
}

/// Whether a search for words in a function's source may miss a table that it writes, or a function that it calls.
fn is_opaque(source: &str) -> bool {
    let has_escaped_name = |strings| {
        lex_as(source, strings).any(|it| it.kind == Kind::QuotedName && !it.source.starts_with('"'))
    };
    !dynamic_in(source, true).is_empty()
        || [Strings::Standard, Strings::Escaping].into_iter().any(has_escaped_name)
}

#[unsafe(export_name = "Java_amalgam_PostgresText_script")]
extern "system" fn script(
    env: JNIEnv,
    _: JClass,
    text: JByteArray,
    is_escaping: jboolean,
) -> jobjectArray {
    answer(env, text, |text| {
        let script = Script::read(text, strings(is_escaping));
        let level = script.level().map(|it| it.to_string());
        vec![script.escape.clone(), script.snapshot(), level, flag(script.may_take_snapshot)]
    })
}

#[unsafe(export_name = "Java_amalgam_PostgresText_rewrite")]
extern "system" fn rewrite(
    env: JNIEnv,
    _: JClass,
    text: JByteArray,
    is_escaping: jboolean,
    level: jint,
    replaces_levels: jboolean,
) -> jobjectArray {
    answer(env, text, |text| {
        vec![Script::read(text, strings(is_escaping)).rewrite(level, replaces_levels != 0)]
    })
}

#[unsafe(export_name = "Java_amalgam_PostgresText_migration")]
extern "system" fn migration(env: JNIEnv, _: JClass, text: JByteArray) -> jobjectArray {
    answer(env, text, |text| {
        let Migration { names, is_any_table, called } = Migration::read(text);
        let names = (!names.is_empty()).then(|| names.join(" "));
        Vec::from_iter([names, flag(is_any_table)].into_iter().chain(called.into_iter().map(Some)))
    })
}

#[unsafe(export_name = "Java_amalgam_PostgresText_opacity")]
extern "system" fn opacity(env: JNIEnv, _: JClass, source: JByteArray) -> jobjectArray {
    answer(env, source, |source| vec![flag(is_opaque(source))])
}

#[unsafe(export_name = "Java_amalgam_PostgresText_dynamicPattern")]
extern "system" fn pattern(env: JNIEnv, _: JClass) -> jni::sys::jstring {
    env.new_string(dynamic_pattern()).unwrap_or_default().into_raw()
}
