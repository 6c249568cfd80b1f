//! A client's read stalls while the store rejects it, as its writes do. An I/O error would shut a
//! filesystem down, and is only for missing or damaged data.

use std::time::Duration;

use snapdisk_records::ObjectError;
use snapdisk_runtime::Runtime;

const RETRY_DELAY: Duration = Duration::from_millis(100);

pub async fn delay_rejected_read(runtime: &Runtime) {
    runtime.mark_coverage("rejected_read_repeated");
    runtime.sleep(RETRY_DELAY).await;
}

pub async fn retry_rejected_read<T, F: Future<Output = Result<T, ObjectError>>>(
    runtime: &Runtime,
    read: impl Fn() -> F,
) -> Result<T, ObjectError> {
    loop {
        match read().await {
            Err(ObjectError::Store(_)) => delay_rejected_read(runtime).await,
            result => return result,
        }
    }
}
