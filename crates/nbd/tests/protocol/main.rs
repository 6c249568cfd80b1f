//! Tests of the codec and of both sides of a connection. The expected bytes are written out from
//! the specification, so that an error shared by the encoder and the decoder is found.
#![allow(clippy::unwrap_used)]

mod client;
mod codec;
mod handshake;
mod transmission;
mod wire;
