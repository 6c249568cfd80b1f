//! Converts between the stored durability class and that of the API.

use snapdisk_api::DurabilityClass;
use snapdisk_format::manifest::Durability;

pub fn decode_durability(class: DurabilityClass) -> Durability {
    match class {
        DurabilityClass::Store => Durability::Store,
        DurabilityClass::Replicated => Durability::Replicated,
    }
}

pub fn encode_durability(durability: Durability) -> DurabilityClass {
    match durability {
        Durability::Store => DurabilityClass::Store,
        Durability::Replicated => DurabilityClass::Replicated,
    }
}
