//! Open bugs at peak load. Each test expects the symptom of its bug.
