//! The plain connections of a volume, which outlive its epoch.
//!
//! A release records them in the manifest. The next owner *expects* each one until it has followed
//! the volume, its server has reported its end, or it has been absent for [`MAX_ABSENCE`].

use std::collections::BTreeMap;
use std::time::Duration;

use snapdisk_format::manifest::ClientConnection;
use snapdisk_write_order::{ConnectionId, WriteCounter, WriteRefusal, WriterPosition};

use crate::volume::error::VolumeError;

/// The time for which an owner also keeps the link of a silent forwarder.
const MAX_ABSENCE: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(in crate::volume) struct Connections {
    entries: BTreeMap<u64, Entry>,
    /// The writes of this epoch.
    counter: WriteCounter,
}

struct Entry {
    /// Its `is_sole_writer` is outdated; `position` replaces it.
    connection: ClientConnection,
    position: WriterPosition,
    session_count: usize,
    is_expected: bool,
    /// The last answer of its server.
    is_reported_open: bool,
}

impl Entry {
    fn new(connection: ClientConnection, counter: &WriteCounter, is_expected: bool) -> Self {
        Self {
            position: counter.create_position(connection.is_sole_writer),
            connection,
            session_count: 0,
            is_expected,
            is_reported_open: false,
        }
    }

    fn is_needed(&self) -> bool {
        self.session_count > 0 || self.is_expected
    }
}

impl Connections {
    pub fn new(expected: &[ClientConnection]) -> Self {
        let counter = WriteCounter::default();
        let entries = expected.iter().map(|it| (it.id, Entry::new(it.clone(), &counter, true)));
        Self { entries: entries.collect(), counter }
    }

    pub fn add_session(&mut self, connection: ClientConnection) {
        let entry = self.entries.entry(connection.id);
        entry.or_insert(Entry::new(connection, &self.counter, false)).session_count += 1;
    }

    pub fn remove_session(&mut self, id: u64) {
        self.update_entry(id, |entry| entry.session_count -= 1);
    }

    pub fn mark_as_writer(&mut self, id: u64) {
        self.update_entry(id, |entry| entry.connection.has_written = true);
    }

    /// From now on, the connection counts only while it has a session.
    pub fn stop_expecting(&mut self, id: u64) {
        self.update_entry(id, |entry| entry.is_expected = false);
    }

    /// `is_open` is the answer of the connection's server, or `None` if it gave none.
    pub fn record_report(&mut self, id: u64, is_open: Option<bool>) {
        self.update_entry(id, |entry| {
            entry.is_reported_open = is_open == Some(true);
            entry.is_expected &= is_open != Some(false);
            if entry.is_reported_open {
                entry.connection.absent_milliseconds = 0;
            }
        });
    }

    /// Returns whether any connection is still expected.
    pub fn add_absence(&mut self, duration: Duration) -> bool {
        self.entries.retain(|_, entry| {
            let absence = &mut entry.connection.absent_milliseconds;
            *absence = absence.saturating_add(duration.as_millis() as u64);
            entry.is_expected &= Duration::from_millis(*absence) < MAX_ABSENCE;
            entry.is_needed()
        });
        self.has_expected_entries()
    }

    pub fn has_expected_entries(&self) -> bool {
        self.entries.values().any(|entry| entry.is_expected)
    }

    /// A new token ends every connection.
    pub fn clear_entries(&mut self) {
        self.entries.values_mut().for_each(|entry| entry.is_expected = false);
        self.entries.retain(|_, entry| entry.is_needed());
    }

    pub fn record_write(&mut self, writer: Option<u64>) {
        self.counter.record_write(writer.map(ConnectionId));
    }

    /// Only the last `later_write_count` writes can have overtaken the connection.
    pub fn mark_as_sole_writer(&mut self, id: u64, later_write_count: u64) {
        let position = self.counter.create_earlier_position(later_write_count);
        self.update_entry(id, |entry| entry.position = position);
    }

    pub fn is_sole_writer(&self, id: u64) -> bool {
        self.check_single_writer(id).is_ok()
    }

    /// A connection that was absent for [`MAX_ABSENCE`] is refused, since the writes meanwhile are unknown.
    pub fn check_single_writer(&self, id: u64) -> Result<(), WriteRefusal> {
        let entry = self.entries.get(&id).ok_or(WriteRefusal::OtherWriter)?;
        self.counter.check_single_writer(ConnectionId(id), entry.position)
    }

    /// Returns the connections that the next owner must expect.
    pub fn list_connections(&self) -> Vec<ClientConnection> {
        let describe = |Entry { connection, session_count, .. }: &Entry| ClientConnection {
            is_sole_writer: self.is_sole_writer(connection.id),
            absent_milliseconds: if *session_count > 0 {
                0
            } else {
                connection.absent_milliseconds
            },
            ..connection.clone()
        };
        self.entries.values().map(describe).collect()
    }

    pub fn list_absent_connections(&self) -> Vec<ClientConnection> {
        self.iterate_absent_entries().map(|entry| entry.connection.clone()).collect()
    }

    /// Fails if a connection without a session may be open, and `is_relevant` holds for it.
    pub fn check_absent_connections(
        &self,
        is_relevant: impl Fn(&ClientConnection) -> bool,
    ) -> Result<(), VolumeError> {
        let entries = self.iterate_absent_entries().filter(|entry| is_relevant(&entry.connection));
        match entries.max_by_key(|entry| entry.is_reported_open) {
            None => Ok(()),
            Some(entry) if entry.is_reported_open => Err(VolumeError::InUse),
            Some(entry) => Err(VolumeError::ConnectionExpected {
                server: entry.connection.server.name.clone(),
            }),
        }
    }

    fn iterate_absent_entries(&self) -> impl Iterator<Item = &Entry> {
        self.entries.values().filter(|entry| entry.session_count == 0)
    }

    /// Reports whether the connection has written in this epoch or an earlier one.
    pub fn has_written(&self, id: u64) -> bool {
        self.entries.get(&id).is_some_and(|entry| entry.connection.has_written)
    }

    fn update_entry(&mut self, id: u64, change: impl FnOnce(&mut Entry)) {
        let Some(entry) = self.entries.get_mut(&id) else { return };
        change(entry);
        if !entry.is_needed() {
            self.entries.remove(&id);
        }
    }
}
