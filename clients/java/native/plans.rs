//! A plan and its replies, between Java's arrays and the SDK's types.

use amalgam::{Committed, Plan};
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
    let (mut plan, mut numbers) = (Plan::new(), vec![0; env.get_array_length(hosts)? as usize]);
    env.get_int_array_region(hosts, 0, &mut numbers)?;
    for (place, host) in (0..).zip(numbers) {
        env.with_local_frame(8, |env| -> Result<()> {
            let service = JString::from(env.get_object_array_element(services, place)?);
            let service = String::from(env.get_string(&service)?);
            let request = JByteArray::from(env.get_object_array_element(requests, place)?);
            let request = env.convert_byte_array(request)?;
            match host.try_into() {
                Ok(host) => plan.call(host, &service, request),
                Err(_) => plan.call_service(&service, request),
            };
            Ok(())
        })?;
    }
    Ok(plan)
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
