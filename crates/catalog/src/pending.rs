//! Scaffolding until `legacy` has its conversions.

pub fn convert(_: xorcast_legacy::Replica) -> crate::State {
    panic!("the conversion is not written yet")
}

pub fn held_result(_: &[u8]) -> Option<crate::Job> {
    panic!("the conversion is not written yet")
}

pub fn caution(_: &[u8]) -> Vec<crate::Caution> {
    panic!("the conversion is not written yet")
}
