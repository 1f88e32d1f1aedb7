"""Times other shapes of work than the main job against stock PostgreSQL."""
