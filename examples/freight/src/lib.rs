//! Tidewater Freight: four services on the public SDK.
