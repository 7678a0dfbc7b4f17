"""The parts of `scripts/hosts` that measure machines, and add up what they measured."""
