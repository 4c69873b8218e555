# Figures of the step model
