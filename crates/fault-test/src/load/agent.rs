//! A `snapdisk host serve` process with one attachment, and the calls of its API.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use reqwest::{Method, StatusCode};
use serde_json::{Value, json};
use snapdisk_api::{ApiError, ErrorCode};
use snapdisk_nbd::NbdUri;
use tokio::process::Child;
use tokio::time::sleep;

use super::{Load, RETRY_DELAY};

pub(super) struct Agent<'a> {
    load: &'a Load<'a>,
    /// Of its log, its sockets and its state directory.
    name: String,
    child: tokio::sync::Mutex<Child>,
    http_client: reqwest::Client,
}

impl<'a> Agent<'a> {
    pub fn start(load: &'a Load<'a>, name: String) -> Result<Self> {
        let builder = reqwest::Client::builder().tls_certs_only([]).pool_max_idle_per_host(0);
        let http_client = builder.unix_socket(get_socket_path(load, &name, "api")).build()?;
        let child = spawn_agent(load, &name)?.into();
        Ok(Self { load, name, child, http_client })
    }

    /// Sends SIGKILL, awaits `during_downtime`, and starts the agent again.
    pub async fn restart(&self, during_downtime: impl Future<Output = Result<()>>) -> Result<()> {
        self.load.report.add("fault.agent.Kill", 1);
        let mut child = self.child.lock().await;
        ensure!(child.try_wait()?.is_none(), "{} exited by itself", self.name);
        child.kill().await?;
        during_downtime.await?;
        *child = spawn_agent(self.load, &self.name)?;
        Ok(())
    }

    /// Returns once the attachment runs. It never forces, so an attachment that an interrupted
    /// attempt has left behind stops its progress.
    pub async fn attach_volume(&self, volume: &str, is_incoming: bool) -> Result<NbdUri> {
        let socket = get_socket_path(self.load, &self.name, "sock");
        let body = json!({ "socket": socket, "incoming": is_incoming });
        let retry = async {
            loop {
                match self.send_request(Method::PUT, volume, Some(&body)).await? {
                    Ok(report) => return Ok(report["uri"].as_str().context("no uri")?.parse()?),
                    // The close of a plain connection has yet to reach the owner.
                    Err(error) if error.code == ErrorCode::InUse => sleep(RETRY_DELAY).await,
                    Err(error) => bail!("the PUT of {volume} at {} failed: {error}", self.name),
                }
            }
        };
        self.load.require_progress("agent.attach", retry).await
    }

    /// The inner result is the agent's final answer. `path` is the volume's name, with any query.
    pub async fn detach_volume(&self, path: &str) -> Result<Result<(), ApiError>> {
        let request = self.send_request(Method::DELETE, path, None);
        Ok(self.load.require_progress("agent.detach", request).await?.map(drop))
    }

    /// Repeats the request until the agent answers with anything but `unavailable`.
    async fn send_request(
        &self,
        method: Method,
        path: &str,
        body: Option<&Value>,
    ) -> Result<Result<Value, ApiError>> {
        loop {
            let url = format!("http://agent/v1/attachments/{path}");
            let request = self.http_client.request(method.clone(), url);
            let request = request.body(body.map(Value::to_string).unwrap_or_default());
            let exchange = async {
                let response = request.send().await?;
                reqwest::Result::Ok((response.status(), response.bytes().await?))
            };
            match exchange.await {
                Ok((StatusCode::NO_CONTENT, _)) => return Ok(Ok(Value::Null)),
                Ok((StatusCode::OK, body)) => return Ok(Ok(serde_json::from_slice(&body)?)),
                Ok((StatusCode::SERVICE_UNAVAILABLE, _)) | Err(_) => sleep(RETRY_DELAY).await,
                Ok((_, body)) => return Ok(Err(serde_json::from_slice(&body)?)),
            }
        }
    }
}

fn get_socket_path(load: &Load<'_>, name: &str, extension: &str) -> PathBuf {
    load.launcher.output_directory.join(format!("{name}.{extension}"))
}

fn spawn_agent(load: &Load<'_>, name: &str) -> Result<Child> {
    let listen = format!("--listen={}", get_socket_path(load, name, "api").display());
    let servers = format!("--server={}", load.endpoints.gateway_addresses.join(","));
    load.launcher.spawn_process(name, &["host", "serve", &listen, &servers])
}
