//! What the operator and the cache directories tell a starting server about copies of the bucket.

use snapdisk_format::cluster::CopyPosition;
use snapdisk_server::{Environment, Server, ServerConfig, StartError};

#[derive(Clone, Default)]
pub struct CopyKnowledge {
    pub known_positions: Vec<CopyPosition>,
    /// The operator's answer to a refused start. With `None`, a refusal is a violation.
    pub is_copy: Option<bool>,
}

impl CopyKnowledge {
    pub async fn start_server(
        self,
        mut config: ServerConfig,
        environment: Environment,
    ) -> Result<Server, StartError> {
        config.cluster.known_copy_positions = self.known_positions;
        loop {
            match (Server::start(config.clone(), environment.clone()).await, self.is_copy) {
                (
                    Err(StartError::PossibleCopy { confirmation, original_confirmation, .. }),
                    Some(is_copy),
                ) => {
                    environment.runtime.mark_coverage("refused_start_confirmed");
                    let code = if is_copy { confirmation } else { original_confirmation };
                    config.cluster.copy_confirmation = Some(code);
                }
                (result, _) => return result,
            }
        }
    }
}
