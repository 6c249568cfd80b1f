//! Open bugs. Each test is named for the correct behaviour, and expects the symptom of its bug.
