//! Finds the subscription that a statement is about. Only a superuser may have one.

use std::sync::Arc;

use model::catalog::{CatalogChange, Conninfo, Subscription};
use model::{Result, RoleId, SqlError};

use crate::define::Definer;
use crate::subscription_command::SubscriptionCommand;
use crate::{Statement, SubscriptionAction, SubscriptionStatement};

impl Definer<'_> {
    pub fn subscription_command(&mut self, name: &str, command: &SubscriptionCommand) -> Result<Statement> {
        self.require_superuser_if(true, "manage subscriptions")?;
        let found = self.catalog.subscription_named(name).cloned();
        match command {
            SubscriptionCommand::Rename(new) => self.change(found?.altered(|it| it.name.clone_from(new)).1)?,
            SubscriptionCommand::Give(owner) => {
                let owner = self.role(owner)?;
                self.give_subscription(&found?, owner)?;
            }
            SubscriptionCommand::Act(action) => {
                let subscription = match (action, found) {
                    (SubscriptionAction::Create { .. }, _) => self.new_subscription(name)?,
                    (SubscriptionAction::Drop { if_exists }, Err(absent)) => {
                        return self.skip_or_fail(*if_exists, absent).map(|()| self.defined("DROP SUBSCRIPTION"));
                    }
                    (_, found) => found?,
                };
                let statement = SubscriptionStatement { subscription, action: action.clone() };
                return Ok(Statement::Subscription(Box::new(statement)));
            }
        }
        Ok(self.defined("ALTER SUBSCRIPTION"))
    }

    fn new_subscription(&self, name: &str) -> Result<Arc<Subscription>> {
        let subscription = Arc::new(Subscription {
            id: self.fresh_object(),
            revision: 0,
            database: self.catalog.current_database(),
            name: name.to_owned(),
            owner: self.user(),
            connection: Conninfo(Vec::new()),
            publications: Vec::new(),
            slot: None,
            site: None,
            is_enabled: false,
            disables_on_error: false,
            skip: None,
            listed_at: None,
            tables: Vec::new(),
            former_publications: Vec::new(),
            former_tables: Vec::new(),
        });
        // A name that is taken must fail before a slot is made.
        self.catalog.with(&[CatalogChange::ReplaceSubscription { old: None, new: Some(subscription.clone()) }])?;
        Ok(subscription)
    }

    pub(super) fn reassign_subscriptions(&mut self, from: &[RoleId], to: RoleId) -> Result<()> {
        let is_given =
            |it: &&Arc<Subscription>| from.contains(&it.owner) && it.database == self.catalog.current_database();
        for subscription in Vec::from_iter(self.catalog.subscriptions().filter(is_given).cloned()) {
            self.require_superuser_if(true, "manage subscriptions")?;
            self.give_subscription(&subscription, to)?;
        }
        Ok(())
    }

    fn give_subscription(&mut self, subscription: &Arc<Subscription>, owner: RoleId) -> Result<()> {
        if !self.catalog.roles().get(owner).is_some_and(|role| role.is_superuser) {
            let message = format!("permission denied to change owner of subscription \"{}\"", subscription.name);
            return Err(SqlError::denied(message).hint("The owner of a subscription must be a superuser."));
        }
        self.change(subscription.altered(|it| it.owner = owner).1)
    }
}
