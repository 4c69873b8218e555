# Quick absence
