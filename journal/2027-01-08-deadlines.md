# A deadline for each report
