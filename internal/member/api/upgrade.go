package api

import (
	"context"
	"net/http"

	"connectrpc.com/connect"

	"github.com/tallyboard/tallyboard/internal/member/recovery"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/protocol/wire/wireconnect"
)

// UpgradeHandler serves a member whose ledger has yet to be upgraded. Every call that has no part in that is told what the upgrade waits for.
func UpgradeHandler(u *recovery.Upgrade) http.Handler {
	_, handler := wireconnect.NewRecoveryServiceHandler(upgradeAPI{upgrade: u}, connect.WithConditionalHandlerOptions(readLimit), connect.WithInterceptors(errorCodes{}))
	mux := http.NewServeMux()
	mux.Handle(wireconnect.RecoveryServiceGetUpgradeProcedure, handler)
	mux.Handle(wireconnect.RecoveryServiceIntroduceProcedure, handler)
	mux.Handle(wireconnect.RecoveryServiceRecoverProcedure, only(handler, func(ctx context.Context) error { return checkOperator(ctx, u.Key) }))
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) { writeError(w, r, u.Problem()) })
	return mux
}

type upgradeAPI struct {
	wireconnect.UnimplementedRecoveryServiceHandler
	upgrade *recovery.Upgrade
}

func (api upgradeAPI) GetUpgrade(context.Context, *wire.Empty) (*wire.Standing, error) {
	return api.upgrade.Standing(), nil
}

func (api upgradeAPI) Introduce(_ context.Context, news *wire.Handovers) (*wire.Empty, error) {
	api.upgrade.Learn(news.Handovers)
	return new(wire.Empty), nil
}

func (api upgradeAPI) Recover(ctx context.Context, request *wire.RecoverRequest) (*wire.RecoveryStatus, error) {
	return api.upgrade.Recover(ctx, request)
}
