//! A plan and its replies, between Java's arrays and the SDK's types.

use amalgam::{Committed, Plan, snapshot::StoreName};
use jni::{
    JNIEnv,
    errors::Result,
    objects::{JByteArray, JIntArray, JObject, JObjectArray, JString},
};

/// The three arrays have one element for each call. With a negative host, the daemon finds the service by its name.
pub fn read(
    env: &mut JNIEnv,
    hosts: &JIntArray,
    services: &JObjectArray,
    requests: &JObjectArray,
) -> Result<Plan> {
    let mut plan = Plan::new();
    for (place, StoreName { host, name }) in (0..).zip(read_callees(env, hosts, services)?) {
        let element = JByteArray::from(env.get_object_array_element(requests, place)?);
        let request = env.convert_byte_array(&element)?;
        env.delete_local_ref(element)?;
        match host {
            Some(host) => plan.call(host, &name, request),
            None => plan.call_service(&name, request),
        };
    }
    Ok(plan)
}

/// The first two arrays of [`read`], which are also those of a snapshot's stores.
pub fn read_callees(
    env: &mut JNIEnv,
    hosts: &JIntArray,
    names: &JObjectArray,
) -> Result<Vec<StoreName>> {
    let mut numbers = vec![0; env.get_array_length(hosts)? as usize];
    env.get_int_array_region(hosts, 0, &mut numbers)?;
    let read = |(place, host): (i32, i32)| {
        env.with_local_frame(8, |env| {
            let name = JString::from(env.get_object_array_element(names, place)?);
            let name = String::from(env.get_string(&name)?);
            Ok(StoreName { host: host.try_into().ok(), name })
        })
    };
    (0..).zip(numbers).map(read).collect()
}

/// The id, and then the replies unless they are lost.
pub fn write<'j>(env: &mut JNIEnv<'j>, committed: Committed) -> Result<JObjectArray<'j>> {
    let mut parts = vec![committed.id.to_string().into()];
    parts.extend(committed.replies.unwrap_or_default());
    let array = env.new_object_array(parts.len() as i32, "[B", JObject::null())?;
    for (place, part) in (0..).zip(parts) {
        let part = env.byte_array_from_slice(&part)?;
        env.set_object_array_element(&array, place, &part)?;
        env.delete_local_ref(part)?;
    }
    Ok(array)
}
