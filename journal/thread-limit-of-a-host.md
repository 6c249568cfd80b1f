# An agent and a gateway panicked at their limit on threads

**Found by** an independent test, by a model. An agent under `RLIMIT_NPROC` refused a `PUT` correctly, and panicked at the next write of a client. That closed all 43 connections, and its restarts panicked
17 to 26 more times. A plain gateway aborted in the same way.

**Cause.** That of [the server's abort](thread-limit.md), whose fix covered only servers: tokio ends an idle blocking thread after 10 s, and panics if a runtime has none and cannot start one. The update of the status file is such a task.
A forced `DELETE` of a device also used `std::thread::spawn`, which panics.

**Fix.** The server's, for the runtimes that a host uses: the main one, the auxiliary one and each executor of the agent keep a blocking thread from the start. Handling the error at each call would not suffice, since tokio's own
DNS lookup is such a call. A forced `DELETE` runs its nested blocking tasks in an executor's pool, since they would otherwise queue behind the task that awaits them.

**Cost.** 2 idle threads in a gateway and up to 10 in an agent, each woken every 2 s. At the limit, the blocking tasks of a runtime run one at a time. A process that cannot start even these threads still panics at its start, so `start_at_the_thread_limit_is_refused` is expected to fail.

**Tests.** `agent_serves_its_attachments_at_the_thread_limit` and `gateway_serves_its_socket_at_the_thread_limit`.
