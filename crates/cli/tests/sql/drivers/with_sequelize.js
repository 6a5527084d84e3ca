// Defines, alters and uses two models through Sequelize, and prints what it sees.

const { Sequelize, DataTypes, Transaction } = require("sequelize");

async function main(host, port, username, database) {
  const db = new Sequelize({ dialect: "postgres", host, port, username, database, logging: false, timezone: "+05:30" });
  const plain = { timestamps: false };
  const Shipper = db.define("shipper", { name: { type: DataTypes.STRING(40), allowNull: false, unique: true } }, plain);
  const Load = db.define("load", { miles: DataTypes.DECIMAL(8, 1), due: DataTypes.DATE, tags: DataTypes.JSONB }, { ...plain, indexes: [{ fields: ["due"] }] });
  Shipper.hasMany(Load);
  await db.sync();
  await db.sync({ alter: true });

  const show = (value) => console.log(JSON.stringify(value));
  const acme = await Shipper.create({ name: "Acme" });
  await db.transaction((transaction) =>
    Load.bulkCreate([1, 2].map((n) => ({ miles: n * 10.5, due: new Date(n * 1e12), tags: { n }, shipperId: acme.id })), { transaction }));
  await Load.update({ miles: 7 }, { where: { "tags.n": 2 } });
  await Shipper.upsert({ id: acme.id, name: "Århus" });
  show(await Shipper.findAll({ include: Load, order: [[Load, "miles"]] }));
  show(await db.transaction({ isolationLevel: Transaction.ISOLATION_LEVELS.SERIALIZABLE }, (transaction) => Load.sum("miles", { transaction })));
  show(await db.query("SELECT min(due)::text AS due, current_setting('TimeZone') AS zone FROM loads", { plain: true }));
  await Shipper.create({ name: "Århus" }).catch((error) => show([error.name, error.fields, error.parent.constraint]));
  await Load.create({ shipperId: 99 }).catch((error) => show([error.name, error.index, error.parent.table]));

  const catalog = db.getQueryInterface();
  show(Object.entries(await catalog.describeTable("loads")).sort());
  show((await catalog.showIndex("loads")).map(({ name, primary, fields }) => [name, primary, fields]));
  await db.drop();
  show(await catalog.showAllTables());
  await db.close();
}

main(...process.argv.slice(2));
