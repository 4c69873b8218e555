package v1

const maxTeams = 10_000 // in one challenge
