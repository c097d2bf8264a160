//! The production state machines under one seed.
