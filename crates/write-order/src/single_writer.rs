//! The single-writer rule: a write is applied only if no other connection has written since the
//! handshake of its connection.
//!
//! A client sends a write after its handshake. If the rule accepts the write, every applied write of
//! another connection was therefore sent earlier. The rule uses no clock, so it holds for any delay.

use crate::rule::{ConnectionId, WriteRefusal};

/// Counts the writes that one process applies to one volume.
#[derive(Default)]
pub struct WriteCounter {
    write_count: u64,
    last_writer: Option<ConnectionId>,
    /// `write_count` after the last write that was not from `last_writer`.
    other_write_count: u64,
}

/// The number of counted writes that are known to precede all unapplied writes of one connection.
/// `None` if another connection has written after them, before the counter was created.
#[derive(Clone, Copy)]
pub struct WriterPosition(Option<u64>);

impl WriteCounter {
    /// `writer` is `None` for a write that has no NBD connection.
    pub fn record_write(&mut self, writer: Option<ConnectionId>) {
        if std::mem::replace(&mut self.last_writer, writer) != writer {
            self.other_write_count = self.write_count;
        }
        self.write_count += 1;
    }

    /// Returns the position of a connection that starts to use this counter. `is_sole_writer` is true
    /// during its handshake. After a move or a reload, it is the previous counter's result.
    pub fn create_position(&self, is_sole_writer: bool) -> WriterPosition {
        WriterPosition(is_sole_writer.then_some(self.write_count))
    }

    /// Returns the position after all writes except the last `later_write_count`.
    pub fn create_earlier_position(&self, later_write_count: u64) -> WriterPosition {
        WriterPosition(Some(self.write_count - later_write_count))
    }

    /// Reports whether no connection other than `writer` has written since `position`.
    pub fn is_sole_writer(&self, writer: ConnectionId, position: WriterPosition) -> bool {
        let other_write_count = if self.last_writer == Some(writer) {
            self.other_write_count
        } else {
            self.write_count
        };
        position.0.is_some_and(|write_count| other_write_count <= write_count)
    }

    /// The caller holds the lock that orders the volume's writes until it has recorded this one.
    pub fn check_single_writer(
        &self,
        writer: ConnectionId,
        position: WriterPosition,
    ) -> Result<(), WriteRefusal> {
        self.is_sole_writer(writer, position).then_some(()).ok_or(WriteRefusal::OtherWriter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIRST: ConnectionId = ConnectionId(1);
    const SECOND: ConnectionId = ConnectionId(2);

    #[test]
    fn only_writes_of_other_connections_after_the_handshake_count() {
        let mut counter = WriteCounter::default();
        let first = counter.create_position(true);
        counter.record_write(Some(FIRST));
        let second = counter.create_position(true);
        assert_eq!(counter.check_single_writer(FIRST, first), Ok(()));
        for _ in 0..2 {
            assert_eq!(counter.check_single_writer(SECOND, second), Ok(()));
            counter.record_write(Some(SECOND));
            assert_eq!(counter.check_single_writer(FIRST, first), Err(WriteRefusal::OtherWriter));
        }
    }

    #[test]
    fn refusal_persists_on_a_new_counter() {
        let counter = WriteCounter::default();
        assert!(!counter.is_sole_writer(FIRST, counter.create_position(false)));
    }
}
