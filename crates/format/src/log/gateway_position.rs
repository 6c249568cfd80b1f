//! The encoding of a [`GatewayPosition`] in a batch record, which has no field for its hash.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::manifest::GatewayPosition;

pub fn serialize<S: Serializer>(
    position: &Option<GatewayPosition>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    position.map(|position| (position.attachment, position.write_number)).serialize(serializer)
}

pub fn deserialize<'a, D: Deserializer<'a>>(
    deserializer: D,
) -> Result<Option<GatewayPosition>, D::Error> {
    let create_position =
        |(attachment, write_number)| GatewayPosition { attachment, write_number, write_hash: None };
    Ok(Option::deserialize(deserializer)?.map(create_position))
}
