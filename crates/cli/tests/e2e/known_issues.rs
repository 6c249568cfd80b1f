//! Open bugs and limits of the fault model. Each test is named for the correct behaviour, and
//! expects the panic that only the symptom of its bug causes.

mod abandoned_writes;
mod replica_rollback;
