//! The manifest writer and the Iceberg REST catalog.
