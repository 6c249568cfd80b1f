//! What a link reads from and writes to.

use bytes::Bytes;
use futures::FutureExt;
use snapdisk_engine::reader::SnapshotReader;
use snapdisk_engine::volume::{Session, VolumeError};
use snapdisk_format::AttachmentId;
use snapdisk_protocol::gateway::{
    Answer, MAX_DATA_RANGES_QUERY_BYTES, Progress, Query, QueryKind, Refusal,
};

use super::refuse_session;

pub(super) enum Source {
    Volume { session: Session, attachment: AttachmentId },
    Snapshot(SnapshotReader),
}

impl Source {
    pub fn get_session(&self) -> Result<(&Session, AttachmentId), Refusal> {
        match self {
            Self::Volume { session, attachment } => Ok((session, *attachment)),
            Self::Snapshot(_) => Err(Refusal::Rejected("a snapshot is read-only".to_owned())),
        }
    }

    /// Returns once the result may be sent: like any acknowledgement, it needs the lease.
    pub async fn get_progress(&self) -> Result<Progress, Refusal> {
        let session = match self {
            Self::Volume { session, .. } => session,
            Self::Snapshot(reader) => {
                return Ok(Progress { size_bytes: reader.get_size_bytes(), ..Progress::default() });
            }
        };
        let numbers = session.get_gateway_progress();
        // The numbers of an ended attachment are zero, which would look like lost writes.
        if let Some(error) = session.wait_until_ended().now_or_never() {
            return Err(refuse_session(error));
        }
        session.wait_for_lease().await.map_err(refuse_session)?;
        let size_bytes = session.get_size_bytes();
        Ok(Progress { applied: numbers.applied, durable: numbers.durable, size_bytes })
    }

    /// Returns the answer with its payload.
    pub async fn execute_query(&self, query: Query) -> Result<(Answer, Bytes), VolumeError> {
        let Query { kind, offset, length } = query;
        if let Self::Snapshot(reader) = self
            && offset.saturating_add(length.into()) > reader.get_size_bytes()
        {
            let size_bytes = reader.get_size_bytes();
            return Err(VolumeError::OutOfRange { offset, length: length.into(), size_bytes });
        }
        Ok(match kind {
            QueryKind::Read => match self {
                Self::Volume { session, .. } => (Answer::Done, session.read(offset, length).await?),
                Self::Snapshot(reader) => (Answer::Done, reader.read(offset, length).await?),
            },
            QueryKind::DataRanges => {
                let length = length.min(MAX_DATA_RANGES_QUERY_BYTES).into();
                let ranges = match self {
                    Self::Volume { session, .. } => {
                        Box::pin(session.get_data_ranges(offset, length)).await?
                    }
                    Self::Snapshot(reader) => {
                        Box::pin(reader.get_data_ranges(offset, length)).await?
                    }
                };
                (Answer::DataRanges(ranges), Bytes::new())
            }
            QueryKind::Prefetch => {
                match self {
                    Self::Volume { session, .. } => {
                        Box::pin(session.prefetch(offset, length.into())).await?;
                    }
                    Self::Snapshot(reader) => {
                        Box::pin(reader.prefetch(offset, length.into())).await
                    }
                }
                (Answer::Done, Bytes::new())
            }
        })
    }

    /// Returns why the link must end.
    pub async fn wait_until_ended(&self) -> Refusal {
        match self {
            Self::Volume { session, .. } => refuse_session(session.wait_until_ended().await),
            Self::Snapshot(_) => std::future::pending().await,
        }
    }
}
